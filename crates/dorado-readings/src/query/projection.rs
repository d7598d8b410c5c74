//! Selects the fields of a reading, and gives them common names and units.

use std::collections::{HashMap, HashSet};

use super::{UnitSystem, common_names::find_common_name, conversion::Conversion, round_result};
use crate::{Field, Label, Reading, Value, find_unit_in_name};

/// Bounds the memory for a station whose readings keep having new labels.
const MAX_CACHED_LABEL_COUNT: usize = 4096;

/// The fields and units of a result. The default keeps a reading as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Projection {
    /// The stored or common names of the fields to keep, in any letter case. Empty keeps all.
    pub field_names: Vec<String>,
    /// If set, the fields get these units and their common names.
    pub units: Option<UnitSystem>,
}

/// What becomes of the fields with one label.
struct FieldRule {
    label: Label<'static>,
    conversion: Option<Conversion>,
}

/// Applies a [`Projection`] to a sequence of readings.
pub struct Projector {
    /// In lower case.
    field_names: HashSet<String>,
    units: Option<UnitSystem>,
    rules: HashMap<String, Option<FieldRule>>,
}

impl Projector {
    /// Returns `None` if fields with `label` are not selected.
    fn create_rule(&self, label: &Label) -> Option<FieldRule> {
        let name = label.get_name();
        let common_name = find_common_name(name);
        let mut names = [name].into_iter().chain(common_name.as_deref());
        let is_selected = |name: &str| self.field_names.contains(&name.to_ascii_lowercase());
        if !self.field_names.is_empty() && !names.any(is_selected) {
            return None;
        }
        let Some(system) = self.units else {
            return Some(FieldRule { label: label.clone().into_owned(), conversion: None });
        };
        let unit = Some(label.get_unit()).filter(|unit| !unit.is_empty());
        let unit = unit.unwrap_or_else(|| find_unit_in_name(name));
        let conversion = Conversion::find(name, unit, system);
        let unit = conversion.map_or(unit, |conversion| conversion.get_target_unit());
        Some(FieldRule {
            label: Label::new(common_name.as_deref().unwrap_or(name), unit),
            conversion: conversion.filter(|conversion| !conversion.is_identity()),
        })
    }

    /// Returns a projector that has seen no label yet. A selected name may be a list with commas, and may
    /// have a unit. It also counts as it is, because a stored name can have both.
    pub fn new(projection: &Projection) -> Projector {
        let texts = projection.field_names.iter().map(|text| text.to_ascii_lowercase());
        let texts = texts.flat_map(|text| {
            Vec::from_iter(text.split(',').map(str::trim).chain([&*text]).map(str::to_owned))
        });
        let field_names =
            texts.flat_map(|text| [Label::from_exported_header(&text).get_name().to_owned(), text]);
        Projector {
            field_names: field_names.collect(),
            units: projection.units,
            rules: HashMap::new(),
        }
    }

    /// Returns the selected fields of `reading`. A field stays as it is stored if its new label is
    /// taken, or if its unit would change but its value is not a number.
    pub fn project_reading<'a>(&'a mut self, reading: &'a Reading) -> Reading<'a> {
        if self.rules.len() > MAX_CACHED_LABEL_COUNT {
            self.rules.clear();
        }
        let stored_fields = reading.get_fields();
        for Field { label, .. } in stored_fields {
            if !self.rules.contains_key(label.as_str()) {
                self.rules.insert(label.to_string(), self.create_rule(label));
            }
        }
        // Each result with the stored field that it comes from.
        let mut results = Vec::with_capacity(stored_fields.len());
        for stored in stored_fields {
            if let Some(rule) = &self.rules[stored.label.as_str()] {
                results.push((apply_rule(rule, stored).unwrap_or(borrow_field(stored)), stored));
            }
        }
        // Of equal labels, one that is stored so comes first.
        results.sort_by(|(left, left_stored), (right, right_stored)| {
            (&left.label, left.label != left_stored.label)
                .cmp(&(&right.label, right.label != right_stored.label))
        });
        let mut fields: Vec<Field> = Vec::with_capacity(results.len());
        let mut displaced_fields = Vec::new();
        for (field, stored) in results {
            match fields.last().is_some_and(|last| last.label == field.label) {
                true => displaced_fields.push(borrow_field(stored)),
                false => fields.push(field),
            }
        }
        fields.extend(displaced_fields);
        // A field that stays as it is stored may have the new label of another one.
        Reading::new(fields).unwrap_or_else(|_| {
            let is_selected = |field: &&Field| self.rules[field.label.as_str()].is_some();
            Reading { fields: stored_fields.iter().filter(is_selected).map(borrow_field).collect() }
        })
    }
}

fn borrow_field<'a>(field: &'a Field) -> Field<'a> {
    Field { label: field.label.as_borrowed(), value: field.value.as_borrowed() }
}

fn apply_rule<'a>(rule: &'a FieldRule, stored: &'a Field) -> Option<Field<'a>> {
    let value = match (rule.conversion, &stored.value) {
        (None, value) => value.as_borrowed(),
        (Some(conversion), Value::Number(number)) => {
            Value::from_f64(round_result(conversion.convert_number(number.to_f64())))?
        }
        (Some(_), _) => return None,
    };
    Some(Field { label: rule.label.as_borrowed(), value })
}
