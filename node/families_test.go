//go:build slow

package node_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.org/changeover/internal/releases"
)

func TestANetworkUpgradesToSDK54WithAPlanPendingAndChangesHands(t *testing.T) { upgradeTo(t, "sdk54") }
func TestANetworkUpgradesToSDK55WithAPlanPendingAndChangesHands(t *testing.T) { upgradeTo(t, "sdk55") }

// upgradeTo needs "make sdk54" or "make sdk55".
func upgradeTo(t *testing.T, family string) {
	program := must(filepath.Abs(filepath.Join("..", "bin", family, "larkspurd")))
	t.Run("from this version", upgradePath{name: family, to: program, shedAfter: 10 * time.Minute}.takeWithAPlanPending)
	t.Run("from the last release", upgradePath{name: family, from: releases.Second.Daemon(t), to: program, shedAfter: 10 * time.Second}.takeWithAPlanPending)
}
