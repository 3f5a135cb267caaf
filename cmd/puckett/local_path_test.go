package main

import (
	"os"
	"regexp"
	"testing"

	"github.com/spf13/pflag"
)

func TestRemoteLocationIsNoLocalPath(t *testing.T) {
	t.Chdir(t.TempDir())
	var steps []commandStep
	for arguments, parameterName := range map[string]string{
		"backup b --encryption-key-file s3://b/key": "--encryption-key-file",
		"restore absent s3://b/p":                   "DIR",
		"restore absent file:///restored":           "DIR",
		"cluster init s3://b/p":                     "DIR",
		"cluster certificate issue . s3://b/p":      "OUTPUT_DIR",
		"export s3://b/rows.csv":                    "FILE",
		"export --holds s3://b/holds.jsonl":         "--holds",
		"import s3://b/rows.csv":                    "FILE",
		"get key --cluster s3://b/p":                "--cluster",
		"check first s3://b/second":                 "HISTORY",
		"run absent.yaml --log-directory s3://b/":   "--log-directory",
	} {
		steps = append(steps, commandStep{arguments, "", `^error: ` + parameterName + ` is "\S+", expected a local path`})
	}
	for _, arguments := range []string{"backup gs://b/p --follow", "backup admin@vault:/backups", "restore s3:/b/p restored"} {
		steps = append(steps, commandStep{arguments, "", `^error: LOCATION is "\S+", expected a local path or s3://`})
	}
	runSteps(t, append(steps,
		commandStep{"backup ./s3://b/p --verify", "", `^error: open backup: .* no such file`},
		commandStep{"put s3://key s3://value --id s3://id --cluster absent", "", `^error: .*absent.* no such file`},
	))
	if entries, err := os.ReadDir("."); err != nil || len(entries) > 0 {
		t.Errorf("the working directory has %v with error %v, expected no entry", entries, err)
	}
}

func TestEveryPathFlagHasAPlaceholder(t *testing.T) {
	pathPattern := regexp.MustCompile(`(?i)^directory|to this (\w+ )?file|^cluster file`)
	visitFlags(newRootCommand(), func(flag *pflag.Flag) {
		if placeholder, usage := pflag.UnquoteUsage(flag); pathPattern.MatchString(usage) && !pathPlaceholderPattern.MatchString(placeholder) {
			t.Errorf("--%s has the usage %q, expected `FILE` or `DIR` in it, by which checkLocalPaths finds a path", flag.Name, usage)
		}
	})
}
