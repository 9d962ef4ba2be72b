package cosmos

// StartOpenTelemetry has nothing to start before SDK 0.54.
func StartOpenTelemetry(string) (stop func(), _ error) { return func() {}, nil }
