//! The decimal places of currencies.

use crate::Amount;

/// Returns the number of decimal places that ISO 4217 gives to the currency with the uppercase `code`.
pub fn get_decimal_count(code: &str) -> u8 {
    match code {
        "BIF" | "CLP" | "DJF" | "GNF" | "ISK" | "JPY" | "KMF" | "KRW" | "PYG" | "RWF" | "UGX" | "UYI" | "VND"
        | "VUV" | "XAF" | "XOF" | "XPF" => 0,
        "BHD" | "IQD" | "JOD" | "KWD" | "LYD" | "OMR" | "TND" => 3,
        "CLF" | "UYW" => 4,
        _ => 2,
    }
}

/// Returns the smallest amount that can be paid in the currency with `code`.
pub fn get_minor_unit(code: &str) -> Amount {
    Amount(if get_decimal_count(code) == 0 { 100 } else { 1 })
}
