package types

import (
	"cosmossdk.io/errors"
	"google.golang.org/grpc/codes"
)

// The module's errors.
var (
	ErrInvalidPlan    = errors.Register(ModuleName, 2, "invalid plan")
	ErrPlanUnderWay   = errors.Register(ModuleName, 3, "a changeover is already under way")
	ErrNothingPending = errors.Register(ModuleName, 4, "no plan is pending")
	ErrUnusableSet    = errors.Register(ModuleName, 5, "unusable validator set")
	ErrNoSetYet       = errors.Register(ModuleName, 6, "the source has no validator set yet")
	ErrStale          = errors.Register(ModuleName, 7, "the proposal is stale, and must be drafted again")
	ErrNoOverlap      = errors.Register(ModuleName, 8, "no such overlap is running")

	ErrMalformedHeartbeat = errors.Register(ModuleName, 10, "malformed heartbeat")
	ErrForeignHeartbeat   = errors.Register(ModuleName, 11, "heartbeat is not for this plan or not from an awaited validator")
	ErrStaleHeartbeat     = errors.Register(ModuleName, 12, "heartbeat does not name a recent height")
	ErrEarlyHeartbeat     = errors.Register(ModuleName, 13, "heartbeat comes too soon after the last")
	ErrWrongAppHash       = errors.Register(ModuleName, 14, "heartbeat names another app hash than the chain's")
	ErrHeartbeatSignature = errors.Register(ModuleName, 15, "heartbeat is not signed by its validator")

	ErrLease = errors.Register(ModuleName, 20, "the claim to a lease is refused")

	ErrEvidence = errors.Register(ModuleName, 30, "the evidence is refused")

	ErrRotation  = errors.Register(ModuleName, 40, "the key cannot be rotated")
	ErrOwnChange = errors.Register(ModuleName, 41, "the validator's request is refused")

	ErrHandoffHeader = errors.Register(ModuleName, 50, "the header is refused")
	ErrNotKept       = errors.RegisterWithGRPCCode(ModuleName, 51, codes.NotFound, "the chain does not keep that")
)
