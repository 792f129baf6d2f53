//! Currency codes and symbols.

/// Symbols, each with the ISO 4217 codes that it can stand for. `$` also stands for every code that ends in `D`.
#[rustfmt::skip]
const SYMBOLS: [(&str, &str); 52] = [
    ("$", "ARS CLP COP DOP MXN UYU"), ("€", "EUR"), ("£", "GBP EGP FKP GIP SHP"), ("¥", "JPY CNY"), ("￥", "JPY CNY"),
    ("US$", "USD"), ("$US", "USD"), ("A$", "AUD"), ("AU$", "AUD"), ("C$", "CAD NIO"), ("CA$", "CAD"), ("NZ$", "NZD"),
    ("HK$", "HKD"), ("S$", "SGD"), ("NT$", "TWD"), ("MX$", "MXN"), ("R$", "BRL"), ("Euro", "EUR"), ("円", "JPY"),
    ("元", "CNY TWD"), ("kr", "DKK ISK NOK SEK"), ("zł", "PLN"), ("Kč", "CZK"), ("Ft", "HUF"), ("lei", "RON MDL"),
    ("лв", "BGN"), ("din", "RSD"), ("Fr", "CHF"), ("SFr", "CHF"), ("₺", "TRY"), ("TL", "TRY"), ("₽", "RUB"),
    ("руб", "RUB"), ("₴", "UAH"), ("грн", "UAH"), ("₪", "ILS"), ("₹", "INR"), ("Rs", "INR LKR MUR NPR PKR"),
    ("₩", "KRW"), ("원", "KRW"), ("₫", "VND"), ("฿", "THB"), ("₱", "PHP"), ("Rp", "IDR"), ("RM", "MYR"), ("R", "ZAR"),
    ("₦", "NGN"), ("KSh", "KES"), ("₸", "KZT"), ("S/", "PEN"), ("₲", "PYG"), ("FCFA", "XAF XOF"),
];

/// Returns whether `code_or_symbol` can stand for the currency with `code`.
pub fn denotes_currency(code_or_symbol: &str, code: &str) -> bool {
    code_or_symbol.eq_ignore_ascii_case(code)
        || (code_or_symbol == "$" && code.ends_with('D'))
        || find_symbol_codes(code_or_symbol).is_some_and(|codes| contains_code(codes, code))
}

/// Returns whether `text` is a known symbol or has the form of a code.
pub fn is_currency(text: &str) -> bool {
    (text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase())) || find_symbol_codes(text).is_some()
}

/// Returns whether `text` is the code of a common currency. Other capitals may be any abbreviation.
pub fn is_common_currency_code(text: &str) -> bool {
    SYMBOLS.iter().any(|(_, codes)| codes.split(' ').any(|code| code == text))
}

/// Returns the code or symbol before or after the digits of an amount such as `-US$12.50` or `12,50 kr.`.
pub fn find_currency(amount: &str) -> Option<&str> {
    if amount.bytes().all(|byte| byte.is_ascii_digit() || b"-.,".contains(&byte)) {
        return None;
    }
    let is_digit = |character: char| character.is_ascii_digit();
    let is_padding = |character: char| character.is_whitespace() || "()+-\u{2212}\u{2013},".contains(character);
    let prefix = amount.split(is_digit).next()?.trim_matches(is_padding);
    let suffix = amount.rsplit(is_digit).next()?.trim_start_matches('.').trim_matches(is_padding);
    // The point in `Fr.5` ends an abbreviation, but that in `$.50` is the decimal separator.
    let prefix = prefix.strip_suffix('.').filter(|rest| !rest.ends_with(char::is_lowercase)).unwrap_or(prefix);
    [prefix.trim_end(), suffix].into_iter().find(|text| !text.is_empty() && is_currency(text))
}

fn find_symbol_codes(text: &str) -> Option<&'static str> {
    let to_lowercase = |text| str::chars(text).flat_map(char::to_lowercase);
    let text = text.trim_end_matches('.');
    let is_ascii = text.is_ascii();
    let is_match =
        |symbol| if is_ascii { text.eq_ignore_ascii_case(symbol) } else { to_lowercase(symbol).eq(to_lowercase(text)) };
    SYMBOLS.iter().find(|(symbol, _)| is_match(*symbol)).map(|(_, codes)| *codes)
}

fn contains_code(codes: &str, code: &str) -> bool {
    codes.split(' ').any(|candidate| candidate.eq_ignore_ascii_case(code))
}
