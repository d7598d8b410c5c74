//! Where an export goes. A file gets its name only when it is whole.

use std::{
    fs::{File, Metadata, Permissions},
    io::{self, BufWriter, Write},
    os::{
        fd::AsFd,
        unix::fs::{MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use anyhow::Context;
use tempfile::TempPath;

use crate::files;

/// The default capacity of a pipe.
const BUFFER_BYTES: usize = 64 << 10;

/// Standard output, a device or a pipe, or a temporary file that is removed unless it is committed.
pub struct Output {
    pub writer: BufWriter<File>,
    /// The temporary name and the final one.
    rename: Option<(TempPath, PathBuf)>,
}

impl Output {
    /// Opens `path`, or standard output if it is absent or `-`.
    pub fn open(path: Option<&Path>) -> anyhow::Result<Output> {
        let (file, rename) = match path.filter(|path| *path != "-" && *path != "/dev/stdout") {
            // `Stdout` would search every write for a line break.
            None => (io::stdout().as_fd().try_clone_to_owned()?.into(), None),
            Some(path) => open_path(path)
                .with_context(|| format!("cannot write --output {}", path.display()))?,
        };
        Ok(Output { writer: BufWriter::with_capacity(BUFFER_BYTES, file), rename })
    }

    /// Returns true if what is written cannot be taken back.
    pub fn is_stream(&self) -> bool {
        self.rename.is_none()
    }

    /// Flushes the output, and durably gives a file its name.
    pub async fn commit(mut self) -> io::Result<()> {
        self.writer.flush()?;
        if let Some((temporary_path, path)) = self.rename {
            self.writer.get_ref().sync_data()?;
            // A signal that has arrived while the table was written cancels the export here.
            tokio::task::yield_now().await;
            temporary_path.persist(&path)?;
            // The user may delete the exported keys next, so the name must be durable too.
            files::sync_directory(path.parent().unwrap_or(&path))?;
        }
        Ok(())
    }
}

/// Returns `path` and the target of each symbolic link that it leads through, up to Linux's limit.
fn follow_links(path: &Path) -> io::Result<Vec<PathBuf>> {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    Ok(std::iter::successors(Some(std::path::absolute(path)?), follow_link).take(41).collect())
}

/// Opens the file of an open descriptor without truncating it. Returns `None` for any other `path`.
pub fn open_descriptor(path: &Path) -> io::Result<Option<File>> {
    let is_descriptor = |link: &PathBuf| {
        let directory = link.parent().and_then(|directory| directory.canonicalize().ok());
        directory.is_some_and(|directory| directory.starts_with("/proc"))
    };
    if !follow_links(path)?.iter().any(is_descriptor) {
        return Ok(None);
    }
    let get_identity = |metadata: Metadata| (metadata.dev(), metadata.ino());
    let identity = get_identity(path.metadata()?);
    // A duplicate shares its offset with the shell, whose next write would otherwise overwrite ours.
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let file = File::from(descriptor.try_clone_to_owned()?);
        if get_identity(file.metadata()?) == identity {
            return Ok(Some(file));
        }
    }
    File::options().append(true).open(path).map(Some)
}

fn open_path(path: &Path) -> io::Result<(File, Option<(TempPath, PathBuf)>)> {
    if let Some(file) = open_descriptor(path)? {
        return Ok((file, None));
    }
    let permissions = match path.metadata() {
        Ok(metadata) if !metadata.is_file() => return Ok((File::create(path)?, None)),
        Ok(metadata) => metadata.permissions(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Permissions::from_mode(0o666),
        // With `fs.protected_symlinks`, this refuses another user's link in a shared directory.
        Err(error) => return Err(error),
    };
    let path = follow_links(path)?.pop().unwrap_or_default();
    let (file, temporary_path) = (tempfile::Builder::new().prefix(".dorado-").suffix(".partial"))
        .permissions(permissions)
        .tempfile_in(path.parent().unwrap_or(&path))?
        .into_parts();
    Ok((file, Some((temporary_path, path))))
}

/// Returns true if the reader of the output has closed its pipe, as `head` does.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| cause.kind() == io::ErrorKind::BrokenPipe)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::StopSignals;

    #[tokio::test]
    async fn link_to_a_descriptor_keeps_the_contents_of_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link, directory_link] =
            ["log", "link", "descriptors"].map(|name| directory.path().join(name));
        std::fs::write(&path, "old").unwrap();
        let file = File::open(&path).unwrap();
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
        std::os::unix::fs::symlink(format!("/dev/fd/{descriptor}"), &link).unwrap();
        std::os::unix::fs::symlink("/dev/fd", &directory_link).unwrap();
        for link in [link, directory_link.join(descriptor.to_string())] {
            let mut output = Output::open(Some(&link)).unwrap();
            output.writer.write_all(b" new").unwrap();
            output.commit().await.unwrap();
        }
        assert_eq!(std::fs::read_to_string(path).unwrap(), "old new new");
    }

    #[tokio::test]
    async fn link_to_an_absent_file_creates_that_file() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("latest.csv");
        std::os::unix::fs::symlink("new.csv", &link).unwrap();
        Output::open(Some(&link)).unwrap().commit().await.unwrap();
        assert!(link.is_symlink() && directory.path().join("new.csv").is_file());
    }

    #[test]
    fn link_that_the_kernel_does_not_follow_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("loop");
        std::os::unix::fs::symlink("loop", &link).unwrap();
        assert!(Output::open(Some(&link)).is_err());
    }

    #[tokio::test]
    async fn signal_while_the_table_is_written_creates_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("export.csv");
        let export = async {
            let output = Output::open(Some(&path))?;
            // SAFETY: `raise` takes no pointer, and the signal has a handler.
            #[allow(unsafe_code)]
            unsafe {
                libc::raise(libc::SIGINT);
            }
            Ok(output.commit().await?)
        };
        assert!(StopSignals::register().unwrap().run_until_signal(export).await.is_err());
        assert!(!path.exists());
    }
}
