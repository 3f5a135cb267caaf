package protocol

import (
	"reflect"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

var (
	sampleGroup = GroupRecord{Origin: 7, Timestamp: 1 << 20, Members: []LoggedMember{
		{Sequence: 900, Steps: []MemberStep{{Kind: kv.OperationAdd, Key: "s/1", Delta: -1}, {Kind: kv.OperationAddFirst, Index: 300, Key: "s/2", Delta: 1 << 40}}},
		{Sequence: 3, Steps: []MemberStep{
			{Kind: kv.OperationClaimBits, Index: 2, Key: "tenant/coaches/22", Value: kv.AppendExactBits(nil, 16, 6, []int{4, 5})},
			{Kind: kv.OperationReleaseBits, Key: "c/1", Value: kv.AppendExactBits(nil, 8, 1, []int{0})},
		}},
	}}
	sampleCommits = []MemberCommit{{MemberAddress{90, 63}, 120}, {MemberAddress{90, 0}, 95}, {MemberAddress{100, 5}, 1 << 50}}
)

func encodeGroup(group *GroupRecord) []byte {
	var builder GroupBuilder
	for _, member := range group.Members {
		builder.AddMember(AttemptID{Origin: group.Origin, Sequence: member.Sequence}, member.Steps)
	}
	return builder.FinishRecord(nil, group.Timestamp)
}

// appendGroupRecords appends one record of each kind, and groups with and without a long key.
func appendGroupRecords(records []byte) []byte {
	shortKeys := sampleGroup
	shortKeys.Members = shortKeys.Members[:1]
	records = AppendRecord(AppendRecord(records, RecordGroup, 4, encodeGroup(&sampleGroup)), RecordGroup, 5, encodeGroup(&shortKeys))
	return AppendRecord(AppendGroupProgress(records, 4, 1), RecordGroupCommits, 6, codec.AppendBytes([]byte{100, 1}, AppendMemberCommits(nil, sampleCommits, 100)))
}

func TestGroupEncodingsRoundTrip(t *testing.T) {
	r, group := codec.NewReader(encodeGroup(&sampleGroup)), GroupRecord{}
	if group.ReadFrom(&r); r.Finish() != nil || !reflect.DeepEqual(group, sampleGroup) {
		t.Errorf("the group is %+v with error %v, expected %+v", group, r.Finish(), sampleGroup)
	}
	r = codec.NewReader(AppendMemberCommits(nil, sampleCommits, 100))
	if commits := ReadMemberCommits(&r, nil, 100); r.Finish() != nil || !slices.Equal(commits, sampleCommits) {
		t.Errorf("the commits are %+v with error %v, expected %+v", commits, r.Finish(), sampleCommits)
	}
}

func FuzzGroupRecord(f *testing.F) {
	f.Add(encodeGroup(&sampleGroup))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, group, decodedAgain := codec.NewReader(body), GroupRecord{}, GroupRecord{}
		if group.ReadFrom(&r); r.Finish() != nil {
			return
		}
		r = codec.NewReader(encodeGroup(&group))
		if decodedAgain.ReadFrom(&r); r.Finish() != nil || !reflect.DeepEqual(decodedAgain, group) {
			t.Errorf("the group %+v becomes %+v with error %v", group, decodedAgain, r.Finish())
		}
	})
}
