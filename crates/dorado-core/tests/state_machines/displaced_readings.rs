//! The destination of an archived reading whose key an upload has taken.

use dorado_core::archive::ArchivedKey;

use crate::fixture::create_descriptor;

#[test]
fn reading_does_not_move_to_a_key_from_which_its_copy_may_have_been_purged() {
    let descriptor = create_descriptor();
    let key = ArchivedKey {
        accepts_unconfirmed: true,
        replicas: &[],
        current: None,
        descriptor: &descriptor,
    };
    // The first write of generation 0.
    let copy_counter = 1;
    assert_eq!(key.select_destination(&[(None, copy_counter)]), Some(0));
    assert_eq!(key.select_destination(&[(None, copy_counter + 1)]), None);
}
