package cosmos

import "google.golang.org/grpc"

// GRPCTelemetry has no options before SDK 0.54.
func GRPCTelemetry() []grpc.ServerOption { return nil }

// StartOpenTelemetry has nothing to start before SDK 0.54.
func StartOpenTelemetry(string) (stop func(), _ error) { return func() {}, nil }
