//! Finds the shape of a type's encoding: every field and variant, in order, down to its numbers and strings.
//!
//! A deserialiser invents values, and notes what the type asks it for. Many values are tried, since some types
//! choose their fields by what they have read, and some refuse what they are given.

use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use xxhash_rust::xxh3::xxh3_64;

const ATTEMPTS: usize = 3000;

/// One place in an encoding.
#[derive(Default)]
pub struct Shape {
    /// What has been asked for here, by position and name.
    parts: BTreeMap<(usize, &'static str), Shape>,
    visits: u64,
}

impl Shape {
    /// The shape of `T`, and values that between them have every part of it.
    pub fn of<T: DeserializeOwned>() -> (Self, Vec<T>) {
        Self::after(ATTEMPTS)
    }

    /// The same for a type that may gain variants without a version. A new variant changes every later throw of the
    /// dice, so this tries enough values to come upon the rarest parts again.
    pub fn of_growing<T: DeserializeOwned>() -> (Self, Vec<T>) {
        Self::after(100 * ATTEMPTS)
    }

    fn after<T: DeserializeOwned>(attempts: usize) -> (Self, Vec<T>) {
        let (mut shape, mut dice, mut values) = (Self::default(), Dice(0), Vec::new());
        for _ in 0..attempts {
            let mut of_value = Self::default();
            let inventor = Inventor { shape: &mut of_value, dice: &mut dice, number: None };
            if let Ok(value) = T::deserialize(inventor)
                && shape.add(of_value)
            {
                values.push(value);
            }
        }
        (shape, values)
    }

    /// Returns whether `other` has a visited part that is new.
    fn add(&mut self, other: Self) -> bool {
        let mut is_new = self.visits == 0 && other.visits > 0;
        self.visits += other.visits;
        for (key, part) in other.parts {
            is_new |= self.parts.entry(key).or_default().add(part);
        }
        is_new
    }

    /// Continues the line in `text` with an indented tree. An only part stays on its parent's line.
    pub fn print(&self, depth: usize, text: &mut String) {
        for (&(position, name), part) in &self.parts {
            if self.parts.len() > 1 {
                *text += &format!("\n{:depth$}{position}", "");
            }
            if !name.is_empty() {
                *text += &format!(" {name}");
            }
            part.print(depth + usize::from(self.parts.len() > 1), text);
        }
    }
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0 += 1;
        (xxh3_64(&self.0.to_le_bytes()) % limit as u64) as usize
    }
}

struct Inventor<'a> {
    shape: &'a mut Shape,
    dice: &'a mut Dice,
    /// What any number here must be.
    number: Option<u64>,
}

impl<'a> Inventor<'a> {
    fn enter(self, position: usize, name: &'static str) -> Self {
        let shape = self.shape.parts.entry((position, name)).or_default();
        shape.visits += 1;
        Self { shape, dice: self.dice, number: self.number }
    }

    fn fields(self, names: &'static [&'static str], count: usize) -> Fields<'a> {
        Fields { parent: self, names, positions: 0..count }
    }
}

macro_rules! numbers {
    ($($method:ident $name:literal below $limit:literal,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            let Self { dice, number, .. } = self.enter(0, $name);
            visitor.visit_u64(number.unwrap_or(dice.below($limit) as u64))
        }
    )*};
}

impl de::Deserializer<'static> for Inventor<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 "u8" below 4,
        deserialize_u16 "u16" below 200,
        deserialize_u32 "u32" below 200,
        deserialize_u64 "u64" below 200,
        deserialize_u128 "u128" below 200,
        deserialize_i32 "i32" below 200,
        deserialize_i64 "i64" below 200,
        deserialize_f32 "f32" below 200,
        deserialize_f64 "f64" below 200,
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.enter(0, "bool").dice.below(2) == 1)
    }

    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_empty = self.enter(0, "string").dice.below(8) == 0;
        // It will do for a stream's name, and for a content type.
        visitor.visit_borrowed_str(if is_empty { "" } else { "a/b" })
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.enter(0, "bytes");
        // Two records, of which the second has a header.
        visitor.visit_borrowed_bytes(b"\0\x01a\x01\x04\x01h\x01v\x01b")
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let inner = self.enter(0, "optional");
        if inner.dice.below(4) == 0 { visitor.visit_none() } else { visitor.visit_some(inner) }
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut inner = self.enter(0, name);
        if name == "ClusterVersion" {
            // No release is too old for it.
            inner.number = Some(1);
        }
        visitor.visit_newtype_struct(inner)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.dice.below(8).min(1);
        visitor.visit_seq(self.enter(0, "list of").fields(&[], count))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter(0, "list of").enter(0, "").fields(&[], 2))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(&[], count))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(names, names.len()))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // So a variant shows even if no attempt comes to it.
        for variant in variants.iter().copied().enumerate() {
            self.shape.parts.entry(variant).or_default();
        }
        let position = self.dice.below(variants.len());
        visitor.visit_enum(Variant(position, self.enter(position, variants[position])))
    }

    fn deserialize_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        panic!("teach this deserialiser to invent {}", &visitor as &dyn de::Expected)
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>> i8 i16 char unit_struct identifier ignored_any
    }
}

/// The fields of a struct, the elements of a tuple or a list, or the key and the value in a map.
struct Fields<'a> {
    parent: Inventor<'a>,
    names: &'static [&'static str],
    positions: std::ops::Range<usize>,
}

impl de::SeqAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(position) = self.positions.next() else { return Ok(None) };
        // A map's only shard must cover every hash.
        let number = (self.names == ["start", "last"]).then(|| [0, u64::MAX][position]);
        let inventor = Inventor { shape: self.parent.shape, dice: self.parent.dice, number };
        seed.deserialize(inventor.enter(position, self.names.get(position).unwrap_or(&"")))
            .map(Some)
    }
}

impl de::MapAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a>(usize, Inventor<'a>);

impl<'a> de::EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = Inventor<'a>;

    fn variant_seed<S: DeserializeSeed<'static>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Inventor<'a>), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.0))?, self.1))
    }
}

impl de::VariantAccess<'static> for Inventor<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(&[], count))
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(names, names.len()))
    }
}

#[test]
fn fields_that_change_places_and_a_new_last_variant_change_the_shape() {
    macro_rules! shape {
        ($($variants:tt)*) => {{
            #[derive(serde::Deserialize)]
            #[expect(dead_code)]
            enum Stored { $($variants)* }
            let mut text = String::new();
            Shape::of::<Vec<Option<Stored>>>().0.print(0, &mut text);
            text
        }};
    }
    let first = shape!(Put { first: u64, next: u64 }, Trim, Close);
    assert_eq!(first, " list of optional\n0 Put\n 0 first u64\n 1 next u64\n1 Trim\n2 Close");
    assert_ne!(first, shape!(Put { next: u64, first: u64 }, Trim, Close));
    assert_ne!(first, shape!(Put { first: u64, next: u64 }, Close, Trim));
    assert_ne!(first, shape!(Put { first: u64, next: u64 }, Trim, Close, Open));
}
