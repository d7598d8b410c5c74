//! Encodes a descriptor's spares among its earlier holders, as two equal entries each.
//!
//! No earlier holder is listed twice, so stored descriptors keep their meaning. A release without
//! spares takes them for earlier holders: it fetches fragments from them, and delists them if it leads.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Descriptor;

impl Serialize for Descriptor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.spares.is_empty() {
            return Descriptor::serialize(self, serializer);
        }
        let pairs = self.spares.iter().flat_map(|spare| [spare; 2]);
        let earlier_holders = pairs.chain(&self.earlier_holders).copied().collect();
        Descriptor::serialize(&Descriptor { earlier_holders, ..self.clone() }, serializer)
    }
}

impl<'de> Deserialize<'de> for Descriptor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Descriptor, D::Error> {
        let mut descriptor = Descriptor::deserialize(deserializer)?;
        for equal_entries in std::mem::take(&mut descriptor.earlier_holders).chunk_by(PartialEq::eq)
        {
            let source = equal_entries[0];
            let is_spare = equal_entries.len() > 1 && descriptor.can_add_spare(&source);
            if is_spare {
                descriptor.spares.push(source);
            }
            if !is_spare || equal_entries.len() > 2 {
                descriptor.earlier_holders.retain(|earlier| *earlier != source);
                descriptor.earlier_holders.push(source);
            }
        }
        Ok(descriptor)
    }
}
