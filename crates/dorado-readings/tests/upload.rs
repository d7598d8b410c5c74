//! The forms that consoles send.
#![cfg(test)]

use dorado_readings::{UploadForm, extract_query};

fn parse_form(encoded: &str) -> UploadForm<'_> {
    let mut form = UploadForm::default();
    form.add_parameters(encoded.as_bytes());
    form
}

#[test]
fn fields_keep_their_units_and_lose_secrets_and_missing_values() {
    let form = parse_form(
        "ID=8812&password=correct-horse&action=updateraw&dateutc=now&humidity=081&temp2f=41.50&\
         dewptf=-9999.0&UV=&softwaretype=My+%3Cb%3E&rainin=0&rainin=0.0&rainin=1&\
         url=/x?PASSWORD=correct-horse&PASSKEY=0123456789ABCDEF&AqPM2.5=3",
    );
    let expected = r#"{"$v":1,"AqPM2.5[ug/m3]":3,"humidity[%]":81,"rainin[in]":0,"rainin_2[in]":1,"softwaretype":"My <b>","temp2f[degF]":41.5}"#;
    assert_eq!(str::from_utf8(&form.create_reading().encode()), Ok(expected));
    assert_eq!(form.parse_time(), Ok(None));
}

#[test]
fn reserved_names_are_renamed() {
    let stored = parse_form("time[s]=1&Station=x&$v=2").create_reading().encode();
    assert_eq!(stored, br#"{"$v":1,"_$v":2,"_Station":"x","_time[s]":1}"#);
}

#[test]
fn console_dates_are_utc() {
    for date in ["2016-1-4+21:2:35", "2016-01-04%2021%3A02%3A35", "2016-01-04%2B21:02:35"] {
        let time = parse_form(&format!("dateutc={date}")).parse_time();
        assert_eq!(time, Ok(Some("2016-01-04T21:02:35Z".parse().unwrap())), "{date}");
    }
}

#[test]
fn placeholders_are_missing_values() {
    let form = parse_form("humidity=--&dewptf=N/A&tempf=--.-&UV=null&baromin=-999.0&offset=-999");
    assert_eq!(form.create_reading().encode(), br#"{"$v":1,"offset":-999}"#);
}

#[test]
fn soil_moisture_has_a_unit_only_in_the_ecowitt_protocol() {
    let stored = parse_form("ID=1&soilmoisture2=30&leafwetness=15").create_reading().encode();
    assert_eq!(stored, br#"{"$v":1,"leafwetness":15,"soilmoisture2":30}"#);
    let stored = parse_form("PASSKEY=1&soilmoisture2=30").create_reading().encode();
    assert_eq!(stored, br#"{"$v":1,"soilmoisture2[%]":30}"#);
}

#[test]
fn first_parameter_is_separated_from_the_typed_path() {
    for (target, expected) in [
        ("/wx.php?ID=1&PASSWORD=a?b", "ID=1&PASSWORD=a?b"),
        ("/wx.phpdateutc=now&ID=1", "dateutc=now&ID=1"),
        ("/v2indoortempf=70&ID=1", "indoortempf=70&ID=1"),
        ("/wx?site=2ID=1&PASSWORD=a", "site=2&ID=1&PASSWORD=a"),
        ("/wx?site=2?PASSKEY=a&sensorID=3", "site=2&PASSKEY=a&sensorID=3"),
        ("/data/report/", ""),
    ] {
        assert_eq!(extract_query(target), expected);
    }
}

#[test]
fn time_just_before_the_year_0_has_no_key() {
    let time = parse_form("dateutc=0000-01-01T00:00:59.5%2B00:01").parse_time().unwrap().unwrap();
    assert!(dorado_readings::create_reading_key("8812", time).is_err());
}

#[test]
fn time_comes_only_from_one_unambiguous_dateutc() {
    assert_eq!(parse_form(&extract_query("/?a=1&lastdateutc=2020-01-01")).parse_time(), Ok(None));
    assert!(parse_form("?dateutc=2020-01-01").parse_time().unwrap().is_some());
    assert!(parse_form("dateutc=2020-01-02&dateutc=2020-01-01").parse_time().is_err());
    assert!(parse_form("dateutc=2020-01-01T10.5Z").parse_time().is_err());
}

#[test]
fn time_of_a_console_wins_over_the_path_that_its_owner_typed() {
    for path in ["/?ID=1&?", "/?ID=1&%20", "/?ID=1&amp;", "/?dateutc=now&"] {
        let query = extract_query(&format!("{path}dateutc=2020-01-01"));
        assert!(parse_form(&query).parse_time().unwrap().is_some(), "{path}");
    }
}

#[test]
fn padded_measurement_without_a_unit_is_a_number() {
    let stored = parse_form("UV=05&co2=0420&lightning_num=01&code=007").create_reading().encode();
    assert_eq!(stored, br#"{"$v":1,"UV":5,"co2":420,"code":"007","lightning_num":1}"#);
}

#[test]
fn field_is_omitted_by_each_name_that_an_answer_shows() {
    for (name, parameters) in [
        ("indoor_temperature", "tempinf=70&IndoorTempF=70"),
        ("Indoor temperature (°C)", "tempinf=70"),
        ("indoorhumidity[%]", "indoorhumidity=45"),
        ("temperature_2[degC]", "temp2f=70"),
        ("tempf_2", "tempf=70"),
        ("_station", "station=home"),
        ("indoor", "inTemp=70&inHumidity=45"),
    ] {
        let encoded = format!("tempf=41.5&{parameters}");
        let mut form = parse_form(&encoded);
        form.remove_fields(&[name.into()]);
        assert_eq!(Vec::from_iter(form.list_parameters()), [("tempf", "41.5")], "{name}");
        assert_eq!(form.create_reading().get_fields().len(), 1, "{name}");
    }
}

#[test]
fn indoor_group_has_the_indoor_fields_of_each_protocol_and_no_others() {
    let indoor_names = "indoortempf indoortempc indoorhumidity indoordewptf tempinf tempinc humidityin co2in \
        co2in_24h co2 co2_24h tf_co2 humi_co2 pm25_co2 pm10_24h_co2 feelsLikein dewPointin battin batt_25in \
        pm25_in pm25_in_24h pm_in_temp_aqin aqi_pm25_aqin inTemp inHumidity inDewpoint intem inhum in_temp \
        tempin humin insideTemp inTemp_F inHumidity_percent inDewpoint_F in_temp_c humidityin_percent roomtemp";
    let outdoor_names = "tempf humidity baromin baromrelin rainin dailyrainin rain_in baro_in tempmin \
        heatindex windchillf temp2f soiltempf pm25 pm25_ch1 interval winddir solarradiation \
        pressure_in sea_level_pressure_in altimeter_in et_in sw_in temp_min hummin";
    let names = indoor_names.split(' ').chain(outdoor_names.split(' '));
    let encoded = String::from_iter(names.map(|name| format!("{name}=1&")));
    let mut form = parse_form(&encoded);
    form.remove_fields(&[UploadForm::INDOOR_GROUP.into()]);
    assert_eq!(
        Vec::from_iter(form.list_parameters().map(|(name, _)| name)).join(" "),
        outdoor_names
    );
}

#[test]
fn omitted_field_still_determines_the_unit_of_another() {
    let mut form = parse_form("stationtype=AMBWeatherPro&hourlyrainin=1");
    form.remove_fields(&["stationtype".into()]);
    assert_eq!(form.create_reading().encode(), br#"{"$v":1,"hourlyrainin[in/h]":1}"#);
}
