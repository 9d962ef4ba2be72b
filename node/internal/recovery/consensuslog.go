package recovery

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/compat/comet"
)

// Overhear returns a logger for CometBFT that restarts the node once the consensus WAL cannot be written. That log keeps
// its first error for good, so a disk that was full for a moment would stop every later vote, and CometBFT only says so.
// One failed sync costs the vote that it came before, for which a chain may then wait for ever.
func (r *Recovery) Overhear(logger cmtlog.Logger) cmtlog.Logger { return overheard{logger, r} }

type overheard struct {
	cmtlog.Logger
	recovery *Recovery
}

func (o overheard) With(keyvals ...any) cmtlog.Logger {
	return overheard{o.Logger.With(keyvals...), o.recovery}
}

func (o overheard) Error(message string, keyvals ...any) {
	o.Logger.Error(message, keyvals...)
	if message == comet.WALFailure || slices.ContainsFunc(keyvals, o.isFailedSync) {
		o.recovery.Restart("the consensus WAL cannot be written")
	}
}

func (o overheard) isFailedSync(value any) bool {
	err, _ := value.(error)
	failed, named := errors.AsType[*fs.PathError](err)
	return named && failed.Op == "sync" && filepath.Base(failed.Path) == filepath.Base(o.recovery.config.Consensus.WalFile())
}
