# The import paths that moved between SDK 0.53 and 0.54.
s#"cosmossdk.io/log"#"cosmossdk.io/log/v2"#
s#"cosmossdk.io/store#"github.com/cosmos/cosmos-sdk/store/v2#
s#"cosmossdk.io/x/#"github.com/cosmos/cosmos-sdk/x/#
s#"github.com/cosmos/ibc-go/v10#"github.com/cosmos/ibc-go/v11#
