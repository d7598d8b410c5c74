//! Units that the sender of a row defines, and headers whose unit or name has further parts.

use crate::fixture::{create_options, import_bytes, import_fields};

#[test]
fn hourly_rain_of_an_ambient_console_is_a_rate() {
    let contents = "dateutc,stationtype,hourlyrainin\n\
                    1784059500000,AMBWeatherV4.3.4,1.5\n1784059560000,GW2000A,1.5\n";
    assert_eq!(
        import_fields(contents, &create_options()),
        [
            "hourlyrainin[in/h]:1.5,stationtype:AMBWeatherV4.3.4",
            "hourlyrainin[in]:1.5,stationtype:GW2000A"
        ]
    );
    let contents = r#"{"dateutc":1784059500000,"feelsLike":70,"hourlyrainin":1.5}"#;
    assert_eq!(import_fields(contents, &create_options()), ["feelsLike:70,hourlyrainin[in/h]:1.5"]);
}

#[test]
fn csv_of_weewx_has_the_units_of_each_row() {
    let contents = "dateTime,usUnits,outTemp,rain\n1784059500,1,68,0.1\n1784059560,16,20,0.2\n";
    assert_eq!(
        import_fields(contents, &create_options()),
        ["outTemp[degF]:68,rain[in]:0.1,usUnits:1", "outTemp[degC]:20,rain[cm]:0.2,usUnits:16"]
    );
}

#[test]
fn unit_in_parentheses_may_precede_a_serial_number() {
    let contents =
        "Date Time;Temp (°C) LGR S/N: 1002;RH (%) #7;T (2m) #7\n2026-07-14 13:00;21;60;5\n";
    assert_eq!(
        import_fields(contents, &create_options()),
        ["RH #7[%]:60,T (2m) #7:5,Temp LGR S/N: 1002[°C]:21"]
    );
}

#[test]
fn upper_row_of_an_aligned_header_may_have_names_of_two_words() {
    let lower_rows = "      Date   Time    Out   Temp  Energy     Rad.   Temp  Density\n\
                      2026-04-23   9:30   11.2   13.6    3.25      410   20.8      1.2\n";
    let upper_row = "                    Temp     Hi   Solar Hi Solar     In   In Air\n";
    assert_eq!(
        import_fields([upper_row, lower_rows].concat(), &create_options()),
        [
            "Hi Solar Rad.:410,Hi Temp:13.6,In Air Density:1.2,In Temp:20.8,Solar Energy:3.25,Temp Out:11.2"
        ]
    );
    let shifted_row = "                  Temp  Hi  Solar Hi Solar In In Air\n";
    let error = import_bytes([shifted_row, lower_rows].concat(), &create_options()).unwrap_err();
    assert!(error.contains("not aligned with each other"), "{error}");
}
