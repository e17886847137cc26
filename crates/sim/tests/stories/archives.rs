//! A shard keeps its history for each of a world's archives.

use lanternfall_model::archive::{ALL_SLOTS, Answer, Ask};
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Formats, Items, SECOND};
use lanternfall_sim::cluster::Crash;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

/// Their rows fill the ring three times over.
const TRADES: usize = 400;

/// One archive's end of one shard's history. Without a name, it asks as version 0.4.0 does.
#[derive(Default)]
struct Reader {
    name: Option<u64>,
    after: u64,
}

impl Reader {
    /// Returns how many rows it has got, or None if it has met a gap.
    fn catch_up(&mut self, cluster: &mut Cluster) -> Option<usize> {
        let (mut rows, mut has_gap, mut last_pages) = (0, false, 0);
        // The second of those tells the shard that all is saved.
        while last_pages < 2 {
            let (slots, after) = (ALL_SLOTS, self.after);
            let ask = self.name.map_or(Ask::Rows { slots, after }, |reader| Ask::RowsFor { reader, slots, after });
            let Some(Answer::Rows(page)) = Answer::of(cluster.call("hall", ask.into_op()).unwrap()) else { panic!() };
            (self.after, rows, has_gap) =
                (page.through.revision, rows + page.rows.len(), has_gap || page.lost_until_ms.is_some());
            if page.is_last {
                last_pages += 1;
                cluster.run_for(2 * SECOND);
            }
        }
        (!has_gap).then_some(rows)
    }
}

fn trade(cluster: &mut Cluster) {
    let names = Vec::from_iter((0..200).map(|number| format!("a-kind-of-goods-with-a-long-name-{number:04}")));
    let goods = Vec::from_iter(names.iter().map(|name| (name.as_str(), 1)));
    cluster.create("hall:a", None, json!({}), &goods).unwrap();
    cluster.create("hall:b", None, json!({}), &[]).unwrap();
    for [from, to] in [["hall:a", "hall:b"], ["hall:b", "hall:a"]].into_iter().cycle().take(TRADES) {
        let transfer = Transfer { to: to.into(), give: Items::of(goods.iter().copied()), take: Items::NONE };
        cluster.call(from, Op::Transfer(Box::new(transfer))).unwrap();
    }
}

#[test]
fn rows_are_kept_through_a_restart_until_every_archive_has_read_them() {
    let (newest, oldest) = (Formats::OF_THIS_BUILD, Formats::OF_THIS_BUILD.oldest);
    let cases =
        [(newest, [Some(1), Some(2)]), (newest, [None, Some(2)]), (Formats { oldest, newest: oldest }, [None; 2])];
    for (formats, names) in cases {
        let mut cluster = Cluster::ready(Setup { formats, snapshot_after_bytes: 1 << 20, ..Setup::new(4, 1) });
        let [mut first, mut second] = names.map(|name| Reader { name, ..Reader::default() });
        assert_eq!(first.catch_up(&mut cluster), Some(0));
        trade(&mut cluster);
        (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
        (1..=4).for_each(|node| cluster.start(node));
        cluster.run_for(5 * SECOND);
        for reader in [&mut second, &mut first] {
            assert_eq!(reader.catch_up(&mut cluster), Some(1 + 2 * TRADES), "{names:?}");
        }
        let latecomer = Reader { name: names[1].map(|_| 3), after: 0 }.catch_up(&mut cluster);
        assert_eq!(latecomer.is_none(), formats.newest == newest.newest, "{names:?}");
    }
}
