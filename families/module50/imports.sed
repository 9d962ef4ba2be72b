# The import paths that moved between SDK 0.50 and 0.53.
s#"github.com/cosmos/gogoproto/types/any"#"github.com/cosmos/cosmos-sdk/codec/types"#
s#"github.com/cosmos/ibc-go/v10#"github.com/cosmos/ibc-go/v8#
