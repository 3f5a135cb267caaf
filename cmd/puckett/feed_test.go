package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestFeedCommands(t *testing.T) {
	const hourLayout = "2006-01-02T15"
	now := time.Now().UTC()
	commitTime := fmt.Sprintf(`"commit_time":"(%s|%s):\d\d:\d\d(\.\d{1,3})?Z"`, now.Format(hourLayout), now.Add(time.Hour).Format(hourLayout))
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	runSteps(t, []commandStep{
		{"put order/before x", "", `^committed`},
		{"feed create orders --prefix order/", "", `^created feed=orders\n$`},
		{"feed create orders --prefix order/ --json", "", `^{"name":"orders","status":"created"}\n$`},
		{"feed create orders", "", `^error: .* feed "orders" exists with prefixes \["order/"]`},
		{"feed read orders", "", `^$`},
		{"commit --id a add_or_create w -2 -5 none put order/\x1b x set_counter c 1 set_bounds c 0 9 delete d", "", `^committed`},
		{"commit --id other put w/1 x check_absent order/1", "", `^committed`},
		{"commit --id rejected put order/2 x check_exists d", "", `^rejected`},
		{"feed read orders --json", "", `^{"transaction_id":"a","timestamp":\d+,"operations":\[{"kind":"add","key":"w","delta":-2,"create":true,"min":-5},` +
			`{"kind":"put","key":"order/\\u001b","value":"x"},{"kind":"put_counter","key":"c","counter":1,"keep_min":true,"keep_max":true,"min":0},` +
			`{"kind":"set_bounds","key":"c","min":0,"max":9},{"kind":"delete","key":"d"}],` + commitTime + `}\n$`},
		{"feed read orders --acknowledge --checkpoints", "", `id=a timestamp=\d+\tadd w -2\tput "order/\\x1b" "x"\t.*\ncheckpoint cursor=orders\.`},
		{"feed read orders", "", `^$`},
		{"commit --id h add w 1 put order/h x hold 10m", "", `^committed`},
		{"outcome h --json", "", `"hold_state":"active","hold":{"deadline":"2`},
		{"feed read orders", "", `\thold 10m0s\n$`},
		{"feed read orders --json --acknowledge", "", `{"kind":"hold","key":"","timeout_ms":600000}],` + commitTime + `}\n$`},
		{"feed read orders --cursor orders.1.1.1.1.0", "", `^error: .* malformed`},

		{"feed create halves --partitions 2", "", `^created`},
		{"feed read halves", "", `^error: .* partition is 0, expected 1 to 2`},
		{"feed read halves --partition 2", "", `^$`},
		{"feed create thirds --partitions 3", "", `^error: .* partition count is 3`},
		{"feed create a.b", "", `^error: .* feed name "a.b"`},
		{"feed create small --max-bytes 100", "", `^created`},
		{"put large " + strings.Repeat("x", 200), "", `^committed`},
		// A read up to the present waits for the record, which may follow the answer to the commit.
		{"feed read orders", "", `^$`},
		{"feed read small", "", `^error: feed position has expired`},
		{"feed create small --max-bytes 100", "", `^error: feed position has expired`},
		{"feed list", "", `\nhalves +active +2 .*\norders +active +1 +\d+ +1073741824 +order/\nsmall +expired`},
		{"feed delete small", "", `^deleted feed=small\n$`},
		{"feed read small", "", `^error: feed not found: "small"`},
		{"feed list --json", "", `^{"name":"halves",.*}\n{"name":"orders","state":"active","prefixes":\["order/"],.*}\n$`},
		{"backup unused --metrics 127.0.0.1:0", "", `^error: --copy-interval, --keep, --metrics and --max-bytes need --follow`},
	})
}

// lineCounter reports the end of each line that is written to it.
type lineCounter chan struct{}

func (c lineCounter) Write(text []byte) (int, error) {
	for range bytes.Count(text, []byte("\n")) {
		c <- struct{}{}
	}
	return len(text), nil
}

func TestFollowedFeedAcknowledgesItsLastBatch(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	c := clienttest.Open(t, path)
	t.Setenv(clusterfile.PathVariable, path)
	runSteps(t, []commandStep{{"feed create orders", "", `^created`}})
	ctx, interrupt := context.WithTimeout(t.Context(), time.Minute)
	defer interrupt()
	command, lines, result := newRootCommand(), make(lineCounter, 2), make(chan error, 1)
	command.SetArgs(strings.Fields("feed read orders --follow --acknowledge"))
	command.SetOut(lines)
	go func() { result <- command.ExecuteContext(ctx) }()
	checkAcknowledged := func() error {
		feeds, err := c.ListFeeds(t.Context())
		if err == nil && feeds[0].UnacknowledgedBytes > 0 {
			err = fmt.Errorf("%d bytes are unacknowledged, expected 0", feeds[0].UnacknowledgedBytes)
		}
		return err
	}
	commitAndWaitForLine := func() {
		clienttest.Commit(t, c, kv.Put("order", nil))
		select {
		case <-lines:
		case err := <-result:
			t.Fatalf("the command ended with %v, expected a line", err)
		}
	}
	commitAndWaitForLine()
	if err := retry.RunUntilSuccess(ctx, 50*time.Millisecond, checkAcknowledged); err != nil {
		t.Fatalf("on an idle cluster: %v", err)
	}
	commitAndWaitForLine()
	interrupt()
	if err := cmp.Or(<-result, checkAcknowledged()); err != nil {
		t.Errorf("after an interrupt: %v", err)
	}
}

func TestFeedAcknowledgesOnlyWhatIsDurable(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	runSteps(t, []commandStep{{"feed create orders", "", `^created`}})
	readFeed := func(output *os.File) error {
		command := newRootCommand()
		command.SetArgs(strings.Fields("feed read orders --acknowledge"))
		command.SetOut(output)
		return errors.Join(command.ExecuteContext(t.Context()), output.Close())
	}
	runSteps(t, []commandStep{{"put order x --id first", "", `^committed`}})
	for name, openChannel := range map[string]func() (reader, writer *os.File, _ error){
		"pipe": os.Pipe,
		"socket": func() (reader, writer *os.File, _ error) {
			syscall.ForkLock.RLock()
			defer syscall.ForkLock.RUnlock()
			descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
			syscall.CloseOnExec(descriptors[0])
			syscall.CloseOnExec(descriptors[1])
			return os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"), err
		},
	} {
		reader, writer, err := openChannel()
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(readFeed(writer), reader.Close()); !errors.Is(err, errOutputIsPipe) {
			t.Errorf("%s: the command ended with %v, expected %v", name, err, errOutputIsPipe)
		}
		runSteps(t, []commandStep{{"feed read orders", "", `^id=first `}})
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "orders"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err = file.WriteString("id=fi"); err == nil {
		err = readFeed(file)
	}
	if content, _ := os.ReadFile(file.Name()); err != nil || !bytes.HasPrefix(content, []byte("id=fi\nid=first ")) {
		t.Errorf("the file has %q after the error %v, expected the transaction in a line of its own", content, err)
	}
	runSteps(t, []commandStep{{"feed read orders", "", `^$`}})
}

func TestFeedAcknowledgeCommand(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	t.Setenv(clusterfile.PathVariable, path)
	runSteps(t, []commandStep{{"feed create orders", "", `^created`}, {"put order x --id first", "", `^committed`}})
	output, err := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "feed", "read", "orders", "--checkpoints").Output()
	if err != nil {
		t.Fatal(err)
	}
	cursor := strings.TrimSpace(string(output[bytes.LastIndexByte(output, '=')+1:]))
	runSteps(t, []commandStep{
		{"put order y --id second", "", `^committed`},
		{"feed acknowledge " + cursor, "", `^$`},
		{"feed read orders", "", `^id=second [^\n]*\n$`},
	})
}
