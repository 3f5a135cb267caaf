package api

import "google.golang.org/protobuf/proto"

// maxPageBytes leaves capacity for the tags of a page's items, and its token, within gRPC's default limit of 4 MiB.
const maxPageBytes = 4<<20 - 128<<10

// truncatePage returns the items that fit maxPageBytes, and the key after which the next page starts.
func truncatePage[Item proto.Message](items []Item, nextStartAfter string, getKey func(Item) string) ([]Item, string) {
	byteCount := 0
	for index, item := range items {
		if byteCount += proto.Size(item); byteCount > maxPageBytes && index > 0 {
			return items[:index], getKey(items[index-1])
		}
	}
	return items, nextStartAfter
}
