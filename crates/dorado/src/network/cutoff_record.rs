//! The operator's record of the cutoffs that the ranges had when the policy last changed.
//!
//! After a period has been lengthened, the policy no longer says what has expired, and a restore of
//! every holder would bring it back. The earlier policy cannot replace this record: a range that had
//! nothing to delete has kept its cutoffs, and may have acknowledged old readings since.

use std::fs;

use anyhow::{Context, ensure};
use dorado_client::{Client, RangeState};
use dorado_core::{
    Descriptor, HashInterval, Key, KeyInterval, Rectangle, packing, range_map::RangeMap,
    retention::Cutoffs,
};

use super::NetworkDirectory;
use crate::files;

const RECORD_NAME: &str = "retention-cutoffs";
/// The first byte of the file. A list of rectangles with their cutoffs follows.
const FORMAT_VERSION: u8 = 1;

/// Its pieces cover every key.
pub struct CutoffRecord(RangeMap<Cutoffs>);

fn parse_rectangle(range: &RangeState) -> Option<Rectangle> {
    let (index, count) = range.partition.as_deref().unwrap_or("0/1").split_once('/')?;
    let depth = count.parse::<u16>().ok()?.checked_ilog2()?;
    Some(Rectangle {
        interval: KeyInterval {
            start: range.start.as_str().into(),
            end: range.end.as_deref().map(Key::from),
        },
        hashes: HashInterval::ALL.list_parts(depth).nth(index.parse().ok()?)?,
    })
}

impl CutoffRecord {
    fn from_pieces(pieces: Vec<(Rectangle, Cutoffs)>) -> CutoffRecord {
        let mut map = RangeMap::default();
        map.insert(Rectangle::default(), Cutoffs::default());
        pieces.into_iter().for_each(|(rectangle, cutoffs)| map.insert(rectangle, cutoffs));
        CutoffRecord(map)
    }

    /// Parses the contents of the file.
    pub fn decode(bytes: &[u8]) -> anyhow::Result<CutoffRecord> {
        let (&version, pieces) = bytes.split_first().context("it is empty")?;
        ensure!(version == FORMAT_VERSION, "format version {version}, expected {FORMAT_VERSION}");
        Ok(CutoffRecord::from_pieces(packing::decode(pieces)?))
    }

    /// Returns the contents of the file.
    pub fn encode(&self) -> Vec<u8> {
        let pieces = self.0.iter().filter(|piece| piece.value.get_step_count() > 0);
        let pieces = Vec::from_iter(pieces.map(|piece| (&piece.rectangle, &piece.value)));
        [&[FORMAT_VERSION][..], &packing::encode(&pieces)].concat()
    }

    /// Lowers no cutoff, because the ranges of restored peers show those of their backups.
    fn add_cutoffs(&mut self, rectangle: &Rectangle, cutoffs: &Cutoffs) {
        let raised_pieces = self.0.find_overlapping(rectangle).filter_map(|piece| {
            let part = piece.rectangle.intersect(rectangle)?;
            (!cutoffs.is_within(&piece.value, &part.interval))
                .then(|| (piece.value.raise(cutoffs, &part.interval), part))
        });
        for (raised, part) in Vec::from_iter(raised_pieces) {
            self.0.insert(part, raised);
        }
    }

    /// Returns the cutoffs that every recorded partition of `rectangle` has reached.
    fn find_cutoffs(&self, rectangle: &Rectangle) -> Cutoffs {
        let pieces = self.0.find_overlapping(rectangle);
        let parts = Vec::from_iter(pieces.map(|piece| (&piece.rectangle.interval, &piece.value)));
        Cutoffs::find_lowest(&parts, &rectangle.interval)
    }

    /// Raises the cutoffs of a proposed `descriptor` to the recorded ones.
    pub fn raise_cutoffs(&self, descriptor: &mut Descriptor) {
        let recorded = self.find_cutoffs(&descriptor.get_rectangle());
        descriptor.cutoffs = descriptor.cutoffs.raise(&recorded, &descriptor.interval);
    }
}

impl NetworkDirectory {
    pub(super) fn read_cutoff_record(&self) -> anyhow::Result<CutoffRecord> {
        let path = self.path.join(RECORD_NAME);
        let read_record = || match path.try_exists()? {
            true => CutoffRecord::decode(&fs::read(&path)?),
            false => Ok(CutoffRecord::from_pieces(Vec::new())),
        };
        read_record().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds the cutoffs of every range to the record. Returns how many intervals had no descriptor.
    pub(super) async fn record_cutoffs(&self, client: &Client) -> anyhow::Result<usize> {
        let mut record = self.read_cutoff_record()?;
        let (mut next_key, mut unknown_count) = (Some(String::new()), 0);
        while let Some(start) = next_key {
            let page = client.list_ranges(&start, None).await?;
            for range in page.ranges {
                let rectangle = parse_rectangle(&range)
                    .with_context(|| format!("malformed partition {:?}", range.partition))?;
                let steps = range.cutoffs.into_iter().map(|(key, time_s)| (key.into(), time_s));
                record.add_cutoffs(&rectangle, &Cutoffs::from_steps(steps.collect()));
            }
            unknown_count += page.unknown.len();
            next_key = page.next_key;
        }
        files::replace_file(&self.path.join(RECORD_NAME), &record.encode())?;
        Ok(unknown_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_keeps_the_highest_cutoff_and_gives_no_partition_that_of_its_sibling() {
        let create_rectangle = |start: &str, partition: &str| {
            let (start, partition) = (start.into(), Some(partition.into()));
            parse_rectangle(&RangeState { start, partition, ..RangeState::default() }).unwrap()
        };
        let mut record = CutoffRecord::from_pieces(Vec::new());
        for (start, partition, cutoff_s) in [("b", "1/2", 30), ("c", "0/2", 20), ("b", "0/1", 10)] {
            let cutoffs = Cutoffs::from_interval(&KeyInterval::default(), cutoff_s);
            record.add_cutoffs(&create_rectangle(start, partition), &cutoffs);
        }
        let record = CutoffRecord::decode(&record.encode()).unwrap();
        for (partition, expected) in
            [("0/1", [0, 10, 20]), ("0/2", [0, 10, 20]), ("3/4", [0, 30, 30])]
        {
            let cutoffs = record.find_cutoffs(&create_rectangle("", partition));
            assert_eq!([b"a", b"b", b"c"].map(|key| cutoffs.get_cutoff_s(key)), expected);
        }
    }

    #[test]
    fn record_keeps_its_encoding() {
        let bytes = [1, 1, 1, b'b', 0, 3, 1, 0, 30];
        assert_eq!(CutoffRecord::decode(&bytes).unwrap().encode(), bytes);
        assert!(CutoffRecord::decode(&[2, 0]).is_err());
    }
}
