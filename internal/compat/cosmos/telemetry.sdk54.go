//go:build ignore

package cosmos

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cosmos/cosmos-sdk/telemetry"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"google.golang.org/grpc"
)

// GRPCTelemetry has a server report its calls, as the SDK's own does.
func GRPCTelemetry() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.StatsHandler(otelgrpc.NewServerHandler())}
}

// StartOpenTelemetry exports the metrics and traces that a home's config/otel.yaml asks for, as the SDK's own start does.
func StartOpenTelemetry(home string) (stop func(), _ error) {
	if err := telemetry.InitializeOpenTelemetry(filepath.Join(home, "config", telemetry.OtelFileName)); err != nil {
		return nil, fmt.Errorf("%s: %w", telemetry.OtelFileName, err)
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		_ = telemetry.Shutdown(ctx) // a collector that is away must not keep the node from stopping
	}, nil
}
