package session

import (
	"github.com/puckett-rail/puckett/internal/core/session/bounds"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
	"github.com/puckett-rail/puckett/internal/core/session/cut"
	"github.com/puckett-rail/puckett/internal/core/session/deletion"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/core/session/scan"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
)

// These names let a user of a Session import only this package. Each is documented where it is defined.

//nolint:revive // A comment on each alias would repeat the one on its definition.
type (
	Config          = exchange.Config
	Options         = exchange.Options
	SourceCluster   = exchange.SourceCluster
	Overload        = exchange.Overload
	RefusedError    = exchange.RefusedError
	MismatchError   = exchange.MismatchError
	OutcomeCallback = commit.OutcomeCallback
	CallbackWrapper = exchange.CallbackWrapper
	BoundsCallback  = bounds.Callback
	ReadResult      = transact.ReadResult
	ReadSet         = transact.ReadSet
	RowsCallback    = transact.RowsCallback
	TransactCall    = transact.Call
	Attempt         = transact.Attempt
	AttemptRecord   = transact.AttemptRecord
	Cut             = cut.Cut
	CutPage         = cut.Page
	ScanRequest     = scan.Request
	ScanPage        = scan.Page
	HoldPage        = scan.HoldPage
	FeedPosition    = feed.Position
	FeedReader      = feed.Reader
	FeedCatalog     = feed.Catalog
	Deletion        = deletion.Deletion
	DeletePageCall  = deletion.PageCall
	DeletedPage     = deletion.DeletedPage
)

// Defaults, and the result of Advance for an idle session.
const (
	DefaultTimeout        = exchange.DefaultTimeout
	DefaultMaxQueuedBytes = exchange.DefaultMaxQueuedBytes
	Never                 = exchange.Never
)

// Errors.
var (
	ErrDenied          = exchange.ErrDenied
	ErrIDExpired       = exchange.ErrIDExpired
	ErrOverloaded      = exchange.ErrOverloaded
	ErrRoleTooLow      = exchange.ErrRoleTooLow
	ErrSnapshotExpired = exchange.ErrSnapshotExpired
)

// Functions.
var (
	AtSnapshot        = exchange.AtSnapshot
	DeductQueueDelay  = exchange.DeductQueueDelay
	GetFailedOutcome  = exchange.GetFailedOutcome
	NewRefusedOutcome = exchange.NewRefusedOutcome
	DecodeReadSet     = transact.DecodeReadSet
	FetchCommitted    = transact.FetchCommitted
	DecodeDeletion    = deletion.DecodeToken
)
