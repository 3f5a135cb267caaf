package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// dryRunFixture has a stock row on each of shards 0 and 1, whose last readers were all rejected. The wallets are on shard 2.
type dryRunFixture struct {
	*fixture
	stock               []string
	wallet, emptyWallet string
}

func runDryRunScenario(t *testing.T, script func(f *dryRunFixture)) {
	runScenario(t, newConfig(3), func(base *fixture) {
		f := &dryRunFixture{
			fixture: base, stock: []string{base.createStock(0, 5), base.createStock(1, 5)},
			wallet: base.createWallet(2), emptyWallet: base.createCounter(rail.WalletPrefix, 2, 0),
		}
		f.requireRejections(f.startBots(20))
		script(f)
	})
}

func (f *dryRunFixture) startReader(wallet string) *call {
	return newPurchase(f.NewTransactionID(0), wallet, f.stock...).startInteractive(f.client, 0, false)
}

func (f *dryRunFixture) startBots(botCount int) (bots []*call) {
	for range botCount {
		bots = append(bots, f.startReader(f.emptyWallet))
		f.RunFor(time.Millisecond)
	}
	return bots
}

func (f *dryRunFixture) requireRejections(bots []*call) {
	f.t.Helper()
	rejectedCount := f.countStatus(bots, kv.StatusRejected)
	f.requireTrue(rejectedCount == len(bots), "%d of %d bots were rejected", rejectedCount, len(bots))
}

func TestPayingReaderCommitsAfterItsDryRun(t *testing.T) {
	runDryRunScenario(t, func(f *dryRunFixture) {
		f.requireStatus(f.startReader(f.wallet), kv.StatusCommitted)
		passedCount := simulator.GetEngineStatus(f.FindLeader(0)).Counters.PassedDryRuns + simulator.GetEngineStatus(f.FindLeader(1)).Counters.PassedDryRuns
		f.requireTrue(passedCount == 1, "%d trials passed, expected 1", passedCount)
		f.requireCounters(f.client.Read(f.stock...), 4, 4)
	})
}

// Several dry runs hold the same rows when their leaders crash. As writers they would conflict.
func TestRecoveryRestoresTheSharedLocksOfDryRuns(t *testing.T) {
	runDryRunScenario(t, func(f *dryRunFixture) {
		const botCount = 3
		f.RunFor(50 * time.Millisecond)
		walletVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		bots := f.startBots(botCount)
		f.RunFor(20 * time.Millisecond)
		preparedCount := simulator.GetEngineStatus(f.FindLeader(0)).PreparedCount + simulator.GetEngineStatus(f.FindLeader(1)).PreparedCount
		f.requireTrue(preparedCount == botCount, "%d trials are prepared together, expected %d", preparedCount, botCount)
		f.DropMessages(simcluster.MatchName("abort"))
		f.crashLeader(0)
		f.crashLeader(1)
		walletVotes.Release()
		f.HealFaults()
		f.requireRejections(bots)
	})
}
