//! Rewrites the schemas that utoipa derives into those that validators and client generators understand.
//!
//! utoipa describes `serde(flatten)` and `serde(tag)` with `allOf`. That is wrong if a part denies unknown fields, and
//! generators cannot build a model from a part that is a union. It also copies each generic argument in place, so a
//! client would get a different class for the same item in each list.

use heck::ToUpperCamelCase;
use serde_json::{Map, Value, json};

use super::iter_members;

const REFERENCE_PREFIX: &str = "#/components/schemas/";

type Components = Map<String, Value>;

/// Returns a reference to the component `name`.
pub(super) fn build_reference(name: &str) -> Value {
    json!({"$ref": format!("{REFERENCE_PREFIX}{name}")})
}

/// Leaves `document` without `allOf`, and with one named schema for each type and each tagged variant.
pub(super) fn normalize_schemas(document: &mut Value) {
    document["components"]["schemas"].as_object_mut().map(|schemas| schemas.remove("String"));
    inline_strings(document);
    let copy_components = |document: &Value| document["components"]["schemas"].as_object().cloned().unwrap_or_default();
    merge_intersections(document, &copy_components(document));
    for (name, schema) in copy_components(document) {
        for variant in schema["oneOf"].as_array().into_iter().flatten() {
            if let Some(tag) = find_tag(variant) {
                document["components"]["schemas"][name.clone() + &tag.to_upper_camel_case()] = variant.clone();
            }
        }
    }
    let components = copy_components(document);
    replace_copies(&mut document["paths"], &components);
    iter_members(&mut document["components"]["schemas"]).for_each(|(_, schema)| replace_copies(schema, &components));
}

fn visit_children(value: &mut Value, visit: impl FnMut(&mut Value)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(visit),
        Value::Object(members) => members.values_mut().for_each(visit),
        _ => {}
    }
}

/// Replaces each reference to `String`, which amounts and identifiers have, with the type.
fn inline_strings(value: &mut Value) {
    let is_string = |schema: &Value| schema["$ref"] == build_reference("String")["$ref"];
    let optional = value["oneOf"].as_array().and_then(|variants| variants.iter().find(|variant| is_string(variant)));
    let (mut schema, kind) = match optional {
        Some(variant) => (variant.clone(), json!(["string", "null"])),
        None if is_string(value) => (value.clone(), json!("string")),
        None => return visit_children(value, inline_strings),
    };
    schema.as_object_mut().map(|members| members.remove("$ref"));
    schema["type"] = kind;
    *value = schema;
}

/// Replaces each `allOf` in `value` with one object, or with a `oneOf` of objects if a part is a union.
fn merge_intersections(value: &mut Value, components: &Components) {
    if value["allOf"].is_array() {
        let mut variants = list_variants(value, components);
        let mut merged = if variants.len() == 1 { variants.remove(0) } else { json!({"oneOf": variants}) };
        if let Some(description) = value.get("description") {
            merged["description"] = description.clone();
        }
        *value = merged;
    }
    visit_children(value, |child| merge_intersections(child, components));
}

/// Returns the plain schemas of which `schema` is the union.
fn list_variants(schema: &Value, components: &Components) -> Vec<Value> {
    if let Some(target) = schema["$ref"].as_str().and_then(|uri| components.get(uri.strip_prefix(REFERENCE_PREFIX)?)) {
        return list_variants(target, components);
    }
    if let Some(variants) = schema["oneOf"].as_array() {
        return variants.iter().flat_map(|variant| list_variants(variant, components)).collect();
    }
    let Some(parts) = schema["allOf"].as_array() else { return vec![schema.clone()] };
    parts.iter().fold(vec![json!({})], |products, part| {
        let factors = list_variants(part, components);
        let pairs = products.iter().flat_map(|product| factors.iter().map(move |factor| (product, factor)));
        pairs.map(|(product, factor)| merge_objects(product.clone(), factor.clone())).collect()
    })
}

/// Returns the object schema with the properties and the required names of both `merged` and `part`.
fn merge_objects(mut merged: Value, mut part: Value) -> Value {
    for (keyword, value) in iter_members(&mut part).filter(|(keyword, _)| *keyword != "description") {
        match (&mut merged[keyword], value.take()) {
            (Value::Object(properties), Value::Object(added)) => properties.extend(added),
            (Value::Array(names), Value::Array(added)) => names.extend(added),
            (target, value) => *target = value,
        }
    }
    merged
}

/// Returns the value of the property of `variant` that allows only one.
fn find_tag(variant: &Value) -> Option<&str> {
    variant["properties"].as_object()?.values().find_map(|property| match property["enum"].as_array()?.as_slice() {
        [tag] => tag.as_str(),
        _ => None,
    })
}

/// Replaces each copy of a component below `value` with a reference.
fn replace_copies(value: &mut Value, components: &Components) {
    visit_children(value, |child| match components.iter().find(|(_, schema)| *schema == child) {
        Some((name, _)) => *child = build_reference(name),
        None => replace_copies(child, components),
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_object(name: &str, property: Value) -> Value {
        json!({"type": "object", "required": [name], "properties": {name: property}})
    }

    #[test]
    fn distributes_flattened_fields_over_named_variants() {
        let mut closed = build_object("number", json!({"type": "string"}));
        closed["additionalProperties"] = false.into();
        let build_variant =
            |tag| json!({"allOf": [build_reference("Closed"), build_object("kind", json!({"enum": [tag]}))]});
        let union = json!({"oneOf": [build_variant("invoice"), build_variant("credit_note")]});
        let entry = json!({"allOf": [union, build_object("sequence", json!({"type": "integer"}))]});
        let page = json!({"type": "array", "items": entry});
        let mut document = json!({"components": {"schemas": {"Closed": closed, "Entry": entry, "Page": page}}});

        normalize_schemas(&mut document);

        let schemas = &document["components"]["schemas"];
        assert_eq!(schemas["Page"]["items"], build_reference("Entry"));
        assert_eq!(schemas["Entry"]["oneOf"], json!(["EntryInvoice", "EntryCreditNote"].map(build_reference)));
        let expected = json!({
            "type": "object",
            "additionalProperties": false,
            "required": ["number", "kind", "sequence"],
            "properties": {"number": {"type": "string"}, "kind": {"enum": ["invoice"]}, "sequence": {"type": "integer"}},
        });
        assert_eq!(schemas["EntryInvoice"], expected);
    }
}
