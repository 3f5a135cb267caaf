package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	pageStyle string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"formatEvidence": formatEvidence,
		"formatVerdict":  func(verdict checker.Verdict) string { return strings.ReplaceAll(string(verdict), "_", " ") },
		"join":           strings.Join,
	}).Parse(pageSource))
)

// page is the data of pageTemplate.
type page struct {
	*Report
	Style       template.CSS
	Figures     [][]string
	Details     [][]string
	StreamTable [][]string
	Promises    []promise
	Timeline    *timeline
}

// promise is the conclusion about one of the store's promises.
type promise struct {
	Number     int
	Text       string
	Verdict    checker.Verdict
	Properties []checker.PropertyResult
	// Note has the evidence for a promise that has no properties.
	Note string
}

// verdictMeasured marks a promise of availability that has figures, but whose property was not exercised.
const verdictMeasured checker.Verdict = "measured"

var promiseTexts = []string{
	"Every acknowledged commit is strictly serializable, and survives the loss of one node in every shard.",
	"A transaction applies whole or not at all. Stock never goes below zero. Money is neither created nor lost.",
	"A transaction that cannot commit is refused or aborted. An unknown outcome resolves within 10 s of healing.",
	"Requests with the same transaction ID commit at most once.",
	"A rejection is true. Units that are only reserved never cause “sold out”.",
	"Transactions on reachable shards keep committing while other shards are cut off.",
	"No promise depends on clocks.",
}

// SaveHTML writes the report to the file at path, as one page that needs neither scripts nor a network.
func (r *Report) SaveHTML(path string) error {
	var content bytes.Buffer
	data := page{Report: r, Style: template.CSS(pageStyle), Figures: r.getFigures(), Details: r.getDetails(), Promises: r.getPromises(), Timeline: r.buildTimeline()}
	if len(r.Streams) > 0 {
		data.StreamTable = r.getStreamTable()
	}
	if err := pageTemplate.Execute(&content, data); err != nil {
		return fmt.Errorf("render report: %w", err)
	}
	return saveFile(path, content.Bytes())
}

func (r *Report) getPromises() []promise {
	const availabilityIndex, clockIndex = 5, 6
	promises := make([]promise, len(promiseTexts))
	for index, text := range promiseTexts {
		promises[index] = promise{Number: index + 1, Text: text, Verdict: checker.VerdictNotExercised}
	}
	bySeverity := []checker.Verdict{checker.VerdictNotExercised, checker.VerdictPass, checker.VerdictInconclusive, checker.VerdictFail}
	for _, property := range r.Properties {
		owner := &promises[property.Promise-1]
		owner.Properties = append(owner.Properties, property)
		if slices.Index(bySeverity, property.Verdict) > slices.Index(bySeverity, owner.Verdict) {
			owner.Verdict = property.Verdict
		}
	}
	r.describeAvailability(&promises[availabilityIndex])
	r.describeClockSkew(&promises[clockIndex])
	return promises
}

func (r *Report) describeAvailability(p *promise) {
	var offered, committed, rejected int64
	for _, stream := range r.Streams {
		offered, committed, rejected = offered+stream.ReachableOffered, committed+stream.ReachableCommitted, rejected+stream.Rejected
	}
	switch underFaults := r.sumSecondsUnderFaults(); {
	case underFaults.Offered+underFaults.Committed == 0:
		p.Note = "No requests ran under faults."
		return
	case offered == 0 || r.hasExternalFaults():
		p.Note = fmt.Sprintf("In the seconds with faults, %s requests arrived and %s committed. The record does not show which of them were reachable.",
			formatCount(underFaults.Offered), formatCount(underFaults.Committed))
	default:
		p.Note = fmt.Sprintf("%s of %s reachable requests committed (%.2f%%), and the run had %s rejections.",
			formatCount(committed), formatCount(offered), 100*float64(committed)/float64(offered), formatCount(rejected))
		if r.MaxShardStallMS > 0 {
			p.Note += fmt.Sprintf(" The longest shard stall was %.0f ms.", r.MaxShardStallMS)
		}
	}
	if p.Verdict == checker.VerdictNotExercised {
		p.Verdict = verdictMeasured
	}
}

// sumSecondsUnderFaults adds the counts of all seconds that overlap a fault that took effect.
func (r *Report) sumSecondsUnderFaults() (sum Second) {
	for _, stream := range r.Streams {
		for _, second := range stream.Timeline {
			start := time.Duration(second.Second) * time.Second
			if slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return f.Error == "" && f.Start < start+time.Second && start <= f.End }) {
				sum.Offered, sum.Committed = sum.Offered+second.Offered, sum.Committed+second.Committed
			}
		}
	}
	return sum
}

func (r *Report) hasExternalFaults() bool {
	return slices.ContainsFunc(r.Faults, func(fault history.Fault) bool { return fault.Kind == history.ExternalFaultKind })
}

func (r *Report) describeClockSkew(p *promise) {
	skewCount := 0
	for _, fault := range r.Faults {
		if fault.Kind == checker.ClockSkewKind && fault.Error == "" {
			skewCount++
		}
	}
	switch {
	case skewCount == 0 && r.hasExternalFaults():
		p.Note = "The run skewed no clock, and its external faults are unknown."
	case skewCount == 0:
		p.Note = "No clock was skewed."
	case r.Verdict == checker.VerdictPass:
		p.Verdict, p.Note = checker.VerdictPass, fmt.Sprintf("Promises 1 to 5 held through %d clock faults.", skewCount)
	default:
		p.Verdict, p.Note = checker.VerdictInconclusive, fmt.Sprintf("The run had %d clock faults, and did not pass.", skewCount)
	}
}
