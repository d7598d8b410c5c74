//! A disk in memory that stores no block of zeros, so that values of mostly zeros cost little.
//!
//! Every write is durable at once. It suits a run in which processes are killed, and no disk loses
//! power.

use std::{collections::BTreeMap, io, sync::Arc};

use dorado_storage::{File, FileStamp, FileSystem};
use parking_lot::Mutex;

const BLOCK_BYTES: usize = 32;
const PAGE_BYTES: usize = BLOCK_BYTES * u128::BITS as usize;

#[derive(Default)]
pub(super) struct SparseFileSystem {
    files: Mutex<BTreeMap<String, Arc<SparseFile>>>,
}

#[derive(Default)]
struct SparseFile(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    length: usize,
    /// An absent page has only zeros, and so has every byte beyond `length`.
    pages: Vec<SparsePage>,
}

#[derive(Clone, Default)]
struct SparsePage {
    /// One bit for each block that has a byte other than zero.
    block_mask: u128,
    blocks: Box<[[u8; BLOCK_BYTES]]>,
}

impl Contents {
    fn read_page(&self, index: usize) -> [u8; PAGE_BYTES] {
        let mut page = [0; PAGE_BYTES];
        if let Some(SparsePage { block_mask, blocks }) = self.pages.get(index) {
            let mut remaining_mask = *block_mask;
            for block in blocks {
                page.as_chunks_mut().0[remaining_mask.trailing_zeros() as usize] = *block;
                remaining_mask &= remaining_mask - 1;
            }
        }
        page
    }

    fn write_page(&mut self, index: usize, page: &[u8; PAGE_BYTES]) {
        let mut block_mask = 0;
        let mut blocks = Vec::with_capacity(PAGE_BYTES / BLOCK_BYTES);
        for (block_index, block) in page.as_chunks().0.iter().enumerate() {
            if *block != [0; BLOCK_BYTES] {
                block_mask |= 1 << block_index;
                blocks.push(*block);
            }
        }
        self.pages.resize(self.pages.len().max(index + 1), SparsePage::default());
        self.pages[index] = SparsePage { block_mask, blocks: blocks.as_slice().into() };
    }
}

/// Returns the page index, the offset in that page and the length of each part of a byte range.
fn split_by_page(offset: usize, length: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    let end = offset + length;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |index| {
        let start = offset.max(index * PAGE_BYTES);
        (index, start % PAGE_BYTES, end.min((index + 1) * PAGE_BYTES) - start)
    })
}

impl File for SparseFile {
    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.0.lock();
        if offset as usize + buffer.len() > contents.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (index, start, length) in split_by_page(offset as usize, buffer.len()) {
            let part = buffer.split_off_mut(..length).expect("the parts add up to the buffer");
            part.copy_from_slice(&contents.read_page(index)[start..][..length]);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, mut data: &[u8]) -> io::Result<()> {
        let mut contents = self.0.lock();
        contents.length = contents.length.max(offset as usize + data.len());
        for (index, start, length) in split_by_page(offset as usize, data.len()) {
            let part = data.split_off(..length).expect("the parts add up to the data");
            let mut page = contents.read_page(index);
            page[start..][..length].copy_from_slice(part);
            contents.write_page(index, &page);
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().length as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut contents = self.0.lock();
        let length = length as usize;
        if length < contents.length {
            let mut last_page = contents.read_page(length / PAGE_BYTES);
            last_page[length % PAGE_BYTES..].fill(0);
            contents.pages.truncate(length / PAGE_BYTES);
            contents.write_page(length / PAGE_BYTES, &last_page);
        }
        contents.length = length;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_stamp(&self) -> io::Result<FileStamp> {
        Ok(FileStamp { birth_time_ns: Some(0), ..FileStamp::default() })
    }

    fn reserve_blocks(&self, _length: u64) -> io::Result<()> {
        Ok(())
    }
}

impl FileSystem for SparseFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.files
            .lock()
            .iter()
            .map(|(name, file)| Ok((name.clone(), file.get_length()?)))
            .collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.files.lock().entry(name.into()).or_default().clone();
        file.set_length(0)?;
        Ok(file)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.files.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.remove(source).ok_or(io::ErrorKind::NotFound)?;
        files.insert(target.into(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Random;

    #[test]
    fn file_matches_a_byte_vector_under_random_writes_and_truncations() {
        let mut random = Random::from_seed(1);
        let file = SparseFile::default();
        let mut expected = Vec::new();
        for step in 0..500 {
            let offset = random.generate_below(5 * PAGE_BYTES);
            if random.generate_bool(0.2) {
                file.set_length(offset as u64).unwrap();
                expected.resize(offset, 0);
            } else {
                let data = vec![step as u8 % 3; random.generate_in(1..=2 * PAGE_BYTES)];
                file.write_at(offset as u64, &data).unwrap();
                expected.resize(expected.len().max(offset + data.len()), 0);
                expected[offset..][..data.len()].copy_from_slice(&data);
            }
            let start = random.generate_below(expected.len());
            let mut actual = vec![1; expected.len() - start];
            file.read_at(start as u64, &mut actual).unwrap();
            assert!(actual == expected[start..], "step {step}");
            assert!(file.read_at(expected.len() as u64, &mut [0]).is_err());
        }
    }
}
