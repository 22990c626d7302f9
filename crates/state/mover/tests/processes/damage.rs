//! Feeds the real restorer damaged images.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use causeway_checkpoint::carrier::{self, Mode, PAGE};
use causeway_mover::{Restorer, Source};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::subject::{Subject, restorer_command};

/// The agent's checksum stops such an image before its code runs. Up to then, the restorer must
/// only ever end with a reason.
#[tokio::test]
async fn a_damaged_image_gets_a_reason_and_never_a_crash() {
    let subject = Subject::running("counter.c", &[]);
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    ours.write_all(&[carrier::Purpose::Move as u8]).unwrap();
    subject.freeze(theirs.into()).await.unwrap();
    let mut image = Vec::new();
    ours.read_to_end(&mut image).unwrap();
    for mark in [carrier::HOLDINGS, carrier::INVENTORY] {
        assert_eq!(image[..8], mark);
        let list_bytes = usize::from_le_bytes(image[8..16].try_into().unwrap());
        image.drain(..16 + list_bytes);
    }
    assert!(image.len() > 8 * PAGE && image.len() % PAGE == 0);

    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..400 {
        let mut image = image.clone();
        for _ in 0..random.random_range(1..8) {
            // The header, the table and the first index.
            let at = random.random_range(0..3 * PAGE);
            match random.random_range(0..3) {
                0 => image[at] ^= 1 << random.random_range(0..8),
                1 => image[at] = random.random(),
                _ => image[at / 8 * 8..][..8].fill(0xff),
            }
        }
        image.truncate(random.random_range(0..2 * image.len()));

        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let mut command = restorer_command(Restorer {
            container: None,
            program: subject.directory.path().join("restorer"),
            arguments: carrier::restorer_arguments(
                (Mode::Plain, Default::default()),
                "GREETING",
                Default::default(),
                [],
            ),
            image: theirs.into(),
        });
        let mut restorer = command.env("GREETING", "hello").spawn().unwrap();
        drop(command);
        let _ = ours.write_all(&image).and_then(|()| ours.shutdown(Shutdown::Write));
        let mut reason = String::new();
        let _ = ours.read_to_string(&mut reason);
        assert_eq!(restorer.wait().unwrap().code(), Some(125), "{reason}");
        assert!(!reason.is_empty() && !reason.contains("the restorer failed"), "{reason}");
    }
}
