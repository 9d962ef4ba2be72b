package main

import (
	"testing"

	"adopter/app"

	"example.org/changeover/x/changeover/changeovertest"
)

func TestConformance(t *testing.T) { changeovertest.Run(t, app.Release{Open: open}.NewApp) }
