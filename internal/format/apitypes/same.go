package apitypes

import "example.org/entente/internal/format/answer"

// MaxPairs bounds those of one Statement.
const MaxPairs = 10_000

// A Statement is an officer's word, for their network, on whether each of some pairs of ids is one thing, or a part and its whole.
type Statement struct {
	Say    string     `json:"say" enum:"same,part,apart,undo" doc:"part says that the first id of each pair is a part of the second. undo takes back what this network has said."`
	Pairs  [][]string `json:"pairs" doc:"Up to 10,000 pairs of ids, each of one kind."`
	DryRun bool       `json:"dry_run,omitempty" doc:"Save nothing, and list what would open."`
	Seen   string     `json:"seen,omitempty" doc:"What a dry run of this statement gave. Nothing is saved if the statement would now open anything, and that is not just what the dry run listed, on the same inputs."`
}

// Stated is the answer to a Statement.
type Stated struct {
	Results []PairResult `json:"results" doc:"One for each pair, in order."`
	Seen    string       `json:"seen,omitempty" doc:"In a dry run, a digest of what would open. Send it with the statement."`
}

// A PairResult is what became of one pair, or would.
type PairResult struct {
	State    string              `json:"state,omitempty" doc:"agreed, proposed, disputed, ambiguous, part, apart or unlinked."`
	Opens    []answer.Difference `json:"opens,omitempty" doc:"In a dry run, the facts that would show less danger."`
	Seen     string              `json:"seen,omitempty" doc:"In a dry run, a digest of those facts and their inputs, by which to compare it with another dry run."`
	Warnings []string            `json:"warnings,omitempty"`
	Error    string              `json:"error,omitempty"`
	Retry    bool                `json:"retry,omitempty" doc:"The error may pass, so send the pair again."`
}
