// Command flood asks a node for pages of accounts by gRPC, as an explorer's backfill would, and prints how it was served.
//
//	flood ADDRESS CLIENTS DURATION
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/types/query"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

// A page that is found by its offset costs the node some milliseconds, and the client next to nothing.
const offset, pageSize = 5000, 10

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: flood ADDRESS CLIENTS DURATION")
	}
	clients, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	lasts, err := time.ParseDuration(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	waits, failed := flood(os.Args[1], clients, lasts)
	if len(waits) == 0 {
		log.Fatalf("all %d queries failed", failed)
	}
	fmt.Printf("%.0f answers a second, %d failures; median %v, slowest %v\n", float64(len(waits))/lasts.Seconds(), failed, waits[len(waits)/2], waits[len(waits)-1])
}

func flood(address string, clients int, lasts time.Duration) (waits []time.Duration, failed int) {
	request, end := &authtypes.QueryAccountsRequest{Pagination: &query.PageRequest{Offset: offset, Limit: pageSize}}, time.Now().Add(lasts)
	var mu sync.Mutex
	var all sync.WaitGroup
	for range clients {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			log.Fatal(err)
		}
		all.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				err := conn.Invoke(context.Background(), "/cosmos.auth.v1beta1.Query/Accounts", request, new(emptypb.Empty))
				mu.Lock()
				if err == nil {
					waits = append(waits, time.Since(began))
				} else {
					failed++
				}
				if mu.Unlock(); err != nil {
					time.Sleep(time.Second)
				}
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	return waits, failed
}
